package latchkey.lab.demo;

import java.io.IOException;
import java.nio.file.Path;
import latchkey.client.HttpsTransport;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;

/** Starts a lab, tells the story on it, and stops it. */
public final class Demo {
  private Demo() {}

  /** Tells the part of the story that needs no fault, on a running lab. */
  public static void rehearse(Lab lab) throws IOException {
    try (var transport = new HttpsTransport(Path.of(lab.file().ca()), 1)) {
      new Story(lab, transport, new Narrator(System.out)).runWithoutFaults();
    }
  }

  /** Throws at the first wrong answer. */
  public static void run(Path dir, Narrator tell) throws IOException {
    tell.chapter("Three regions, 80 ms apart: west, central and east");
    var options = new LabOptions().wanRtt("80ms").brief();
    String start = "3 directory members, 9 store members and 6 servers start";
    try (Lab lab = tell.make(start, () -> Lab.up(dir, options));
        var transport = new HttpsTransport(Path.of(lab.file().ca()), 1)) {
      new Story(lab, transport, tell).run();
      tell.chapter("The end");
      tell.act("Every process stops", lab::down);
    }
  }
}
