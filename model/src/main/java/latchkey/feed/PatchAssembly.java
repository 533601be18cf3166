package latchkey.feed;

import latchkey.wire.MalformedException;

/** Collects the pages of one patch that a {@link PatchPublisher} sends. */
final class PatchAssembly {
  private final Page.Patched first;
  private final PatchedView view;
  private int added = 1;

  /**
   * @throws MalformedException if the patch neither is a whole view nor continues this very one
   */
  PatchAssembly(Page.Patched first, View own) {
    this.first = first;
    view = new PatchedView(first.after() == 0 ? View.EMPTY : own, first.level(), first.bytes());
  }

  /**
   * Two members may cut a patch between the same views into different pages. A mix of those could
   * leave out a bucket, and the marks in it.
   */
  boolean isNext(Page.Patched page) {
    return page.id() == first.id() && page.number() == added;
  }

  void add(Page.Patched page) {
    assert isNext(page);
    byte[] bytes = page.bytes();
    page.range().ifPresentOrElse(it -> view.defer(it, () -> bytes), () -> view.add(bytes));
    added++;
  }

  Page.Patched first() {
    return first;
  }

  Want want(long after) {
    return new Want(after, first.id(), added);
  }

  boolean isComplete() {
    return added == first.count();
  }

  View done() {
    assert isComplete();
    View done = view.done();
    assert done.index() == first.index();
    return done;
  }
}
