# A service whose instances Kubernetes starts. docs/deployment.md creates the secret.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: chat
spec:
  # One pod holds the service. The other is a standby, which takes it when the holder is evicted.
  replicas: 2
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: { app: chat }
  template:
    metadata:
      labels: { app: chat }
    spec:
      # Above the SDK's termination_timeout, during which a holder waits to be moved.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65534
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: chat }
      containers:
        - name: chat
          image: registry.example.com/splice:0.6.0
          command: [splice, example, chat]
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          # An update and the disruption budget count a pod only once control has answered its join.
          readinessProbe:
            exec: { command: [test, -e, /run/splice/ready] }
            periodSeconds: 2
          env:
            - name: SPLICE_READY_FILE
              value: /run/splice/ready
            - name: POD_IP
              valueFrom:
                fieldRef: { fieldPath: status.podIP }
            - name: SPLICE_PRIVATE_ADDRESS
              # A restarted container keeps its IP address, so each process needs a port of its own.
              value: $(POD_IP):0
            - name: SPLICE_CONTROL_ADDRESSES
              value: 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400
            - name: SPLICE_CA_FILE
              value: /etc/splice/ca.pem
            - name: SPLICE_JOIN_TOKEN
              valueFrom:
                secretKeyRef: { name: chat-splice, key: token }
          volumeMounts:
            - { name: splice, mountPath: /etc/splice, readOnly: true }
            - { name: readiness, mountPath: /run/splice }
      volumes:
        - name: readiness
          emptyDir: {}
        - name: splice
          secret:
            secretName: chat-splice
            items: [{ key: ca.pem, path: ca.pem }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: chat
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: chat }
