package latchkey.lab.wan;

/** Lets one direction's traffic through, or holds it. */
final class Gate {
  private volatile boolean open = true;

  boolean isOpen() {
    return open;
  }

  synchronized void setOpen(boolean open) {
    this.open = open;
    notifyAll();
  }

  void awaitOpen() throws InterruptedException {
    if (!open) {
      synchronized (this) {
        while (!open) {
          wait();
        }
      }
    }
  }
}
