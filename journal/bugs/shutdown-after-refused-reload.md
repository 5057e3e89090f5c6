# After a refused reload, a shutdown moved no service

**Found by** an independent tester, a model.

**Symptom.** With a misspelled key it exited at once. With a new `data_directory` it exited with 0 while every holder ran.

**Cause.** The command parsed the whole file strictly, and looked only into the file's directory.

**Fix.** It reads only the three keys that it needs. If the directory has no instance, it finds the one in use from the processes whose launch names this host and this cluster's root.

**Cost.** A file that is not valid TOML still stops it, and so does a new directory after a complete rotation of the root.

**Test.** `test_shutdown_moves_services_after_a_refused_reload`.
