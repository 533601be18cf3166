package latchkey.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.wire.Level;

/** Pages of a lost directory that a restore has found, which need not follow on from its data. */
public final class LoosePages {
  private LoosePages() {}

  /**
   * Has the mirror take all that fits. Of what lies beyond a gap it learns only the marks and the
   * removals of principals and grants, as notices. Returns whether there was no gap.
   */
  public static boolean addTo(Mirror mirror, List<Page> pages) {
    List<Page> inOrder =
        pages.stream().sorted(Comparator.comparingLong(LoosePages::after)).toList();
    inOrder.forEach(mirror::accept);
    List<Page> loose = inOrder.stream().filter(it -> after(it) > mirror.outlined()).toList();
    List<Notice> notices =
        loose.stream()
            .filter(it -> Eras.of(after(it)) == Eras.of(mirror.index()))
            .flatMap(it -> noticesIn(it, mirror.view().estate()).stream())
            .map(LoosePages::thatFitsAnyView)
            .distinct()
            .sorted(Comparator.comparingLong(Notice::index))
            .toList();
    if (!notices.isEmpty()) {
      var outline = new Outline(notices, List.of());
      mirror.accept(
          Page.Outlined.of(mirror.outlined(), notices.getLast().index(), outline, Level.NEWEST));
    }
    return loose.isEmpty();
  }

  private static long after(Page page) {
    return switch (page) {
      case Page.Deltas it -> it.after();
      case Page.Ahead it -> it.after();
      case Page.Outlined it -> it.after();
      case Page.Part _, Page.Patched _ -> 0;
    };
  }

  private static List<Notice> noticesIn(Page page, Estate estate) {
    return switch (page) {
      case Page.Deltas it -> noticesOf(it, estate);
      case Page.Ahead it -> it.notices();
      case Page.Outlined it -> it.outline().notices();
      case Page.Part _, Page.Patched _ -> List.of();
    };
  }

  private static List<Notice> noticesOf(Page.Deltas page, Estate estate) {
    var notices = new ArrayList<Notice>();
    long index = page.after();
    for (byte[] bytes : page.deltas()) {
      index++;
      switch (Delta.CODEC.decode(bytes)) {
        case Delta.Marked it ->
            notices.add(Notice.of(index, ServiceRules.withTheirPasswords(it.marks(), estate)));
        case Delta.Edited it ->
            notices.add(new Notice(index, List.of(), it.edits(), List.of(), List.of(), List.of()));
        default -> {}
      }
    }
    return notices;
  }

  private static Notice thatFitsAnyView(Notice notice) {
    List<Edit> removals =
        notice.rules().stream()
            .filter(it -> it instanceof Edit.RemovePrincipal || it instanceof Edit.RemoveGrant)
            .toList();
    return new Notice(notice.index(), notice.marks(), removals, List.of(), List.of(), List.of());
  }
}
