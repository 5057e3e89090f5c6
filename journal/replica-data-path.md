# The data path of replicas
