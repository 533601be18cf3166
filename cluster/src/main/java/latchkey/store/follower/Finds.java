package latchkey.store.follower;

import java.util.List;
import latchkey.feed.Page;

/** Where a server keeps what its {@link StandbyFetcher} has found, from one start to the next. */
public interface Finds {
  Finds NOWHERE =
      new Finds() {
        @Override
        public List<Page> recall() {
          return List.of();
        }

        @Override
        public void note(List<Page> pages, int level) {}
      };

  List<Page> recall();

  /** Replaces them, and does not wait for a disk. */
  void note(List<Page> pages, int level);
}
