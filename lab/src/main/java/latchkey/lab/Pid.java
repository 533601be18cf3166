package latchkey.lab;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * One process, for all time. The kernel reuses a number, but not with the same boot and start time,
 * so a signal sent by way of this never reaches a stranger.
 */
record Pid(long number, String boot, long startTicks) {
  // Positions in /proc/PID/stat, counted from the field after the command's name. See proc(5).
  private static final int STATE = 0;
  private static final int THREADS = 17;
  private static final int START_TIME = 19;

  /** The process that has this number now, unless it has ended. */
  static Optional<Pid> of(long number) {
    try {
      String stat = Files.readString(Path.of("/proc/" + number + "/stat"), ISO_8859_1);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      // A process keeps its ports and file locks until its last thread has gone.
      if ("ZX".contains(fields[STATE]) && Integer.parseInt(fields[THREADS]) <= 1) {
        return Optional.empty();
      }
      String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
      return Optional.of(new Pid(number, boot, Long.parseLong(fields[START_TIME])));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  static Pid current() {
    return of(ProcessHandle.current().pid())
        .orElseThrow(() -> new IllegalStateException("a lab needs Linux, with /proc mounted"));
  }

  boolean running() {
    return of(number).filter(this::equals).isPresent();
  }

  /** Unlike {@link #running}, it is not misled when this process can open no more files. */
  boolean hasSurelyEnded() {
    Optional<Pid> now = of(number);
    return now.isPresent()
        ? !equals(now.get())
        : Files.notExists(Path.of("/proc/" + number + "/cwd"));
  }
}
