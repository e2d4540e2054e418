# Fuzzing

Every decoder of outside or stored bytes has a fuzz target. `make fuzz` finds them all and gives each 450,000 inputs. It
counts inputs and not time, so a slow machine checks as much as a fast one.

At commit `6a43eac` it ran **10,422,031 inputs through 27 targets, and none failed**. That took 12 minutes with four workers
on a busy machine. CI gives each target 20,000.

The first try gave every target the same number, and was stopped after two and a half minutes in one that starts a server
for each input. The four that need sockets, files or a dozen calls now get a twenty-fifth.
