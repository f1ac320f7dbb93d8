# F417: commands ignored SIGTERM in a container

The kernel gives process 1 no default action, and only `node`, `builder` and `devnet` had handlers. Every command now registers one at its start if it is process 1, and exits with 128 plus the signal's number.
A command that waits for the signals itself turns that off. Other processes keep the default action, so that a shell still sees a death by SIGINT.

A PID namespace needs privileges, so the suite has no test. It was checked with `unshare --pid --fork` and `light-client`.
