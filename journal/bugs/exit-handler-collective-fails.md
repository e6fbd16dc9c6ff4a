# A collective in an exit handler failed

- **Found by** an independent test.
- **How it showed.** It raised "the process exits" if the handler was registered before `init_process_group`. An outstanding all-reduce failed its peers at the exit.
- **Cause.** The back end's own handler ran first, and aborted without a wait.
- **Fix.** The groups close when the interpreter releases the handlers' arguments, which follows the last handler. Registering at the import of torch would have missed earlier handlers. Unless an exception has ended the program, submitted collectives finish first.
- **Test.** `SlowExitTest` in torch_test.py.
