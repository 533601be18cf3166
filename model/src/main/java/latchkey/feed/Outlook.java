package latchkey.feed;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import latchkey.model.Device;
import latchkey.model.Edit;
import latchkey.model.Estate;
import latchkey.model.EstateEditor;
import latchkey.model.Line;
import latchkey.model.Mark;
import latchkey.model.Marks;
import latchkey.model.Subject;
import latchkey.model.Table;
import org.jspecify.annotations.Nullable;

/**
 * What a mirror knows, by their {@link Notice}s, of the deltas that it has yet to get. Immutable,
 * and safe to share between threads.
 */
public final class Outlook {
  public static final Outlook NONE =
      new Outlook(
          new Page.Ahead(0, 0, Chain.UNKNOWN, List.of()),
          Marks.NONE,
          Table.empty(),
          Table.empty(),
          Table.empty());

  /** The notices about one principal or device, the newest first. */
  private record About(Notice notice, @Nullable About earlier) {}

  private record Ruled(Estate base, Estate ahead) {}

  private final Page.Ahead all;
  private final Marks marks;
  private final Table<String, About> principals;
  private final Table<String, About> devices;
  private final Table<String, Long> movedAt;
  private volatile @Nullable Ruled ruled;

  private Outlook(
      Page.Ahead all,
      Marks marks,
      Table<String, About> principals,
      Table<String, About> devices,
      Table<String, Long> movedAt) {
    this.all = all;
    this.marks = marks;
    this.principals = principals;
    this.devices = devices;
    this.movedAt = movedAt;
  }

  public boolean isEmpty() {
    return reach() == 0;
  }

  /** Only those that came ahead. A credential is dead if these or the view's say so. */
  public Marks marks() {
    return marks;
  }

  /** Whether the view's word on this line may be out of date. */
  public boolean concerns(Line line, View view) {
    return !isEmpty()
        && (principals.get(line.user()) != null
            || namesOf(line, view).anyMatch(it -> devices.get(it) != null)
            || movedAt.get(line.device()) != null);
  }

  /** Whether a later delta moves the device. Which logins that ends, only the delta can show. */
  public boolean moves(String device, long afterIndex) {
    return !isEmpty() && requireNonNullElse(movedAt.get(device), 0L) > afterIndex;
  }

  /** The marks on these lines' devices, and on their users and those users' credentials. */
  public List<Notice> marksAbout(List<Line> lines, View view) {
    var found = new ArrayList<Notice>();
    lines.stream().map(Line::user).distinct().forEach(it -> addAll(principals.get(it), found));
    lines.stream()
        .flatMap(it -> namesOf(it, view))
        .distinct()
        .forEach(it -> addAll(devices.get(it), found));
    return found;
  }

  /** The view's estate, with the principals, groups and policy that are on their way. */
  public Estate estateOver(View view) {
    if (isEmpty()) {
      return view.estate();
    }
    Ruled known = ruled;
    if (known == null || known.base() != view.estate()) {
      known = new Ruled(view.estate(), withRules(view));
      ruled = known;
    }
    return known.ahead();
  }

  /** For a follower that knows the history up to this index. */
  public Page.Ahead after(long index) {
    List<Notice> later = all.notices().stream().filter(it -> it.index() > index).toList();
    return new Page.Ahead(Math.max(index, all.after()), reach(), chain(), later);
  }

  long reach() {
    return all.reach();
  }

  long chain() {
    return all.chain();
  }

  /** With what the page says beyond the index up to which the mirror knows the history. */
  Outlook with(Page.Ahead page, long known) {
    var notices = new ArrayList<>(all.notices());
    Marks more = marks;
    var byPrincipal = principals.edit();
    var byDevice = devices.edit();
    var moved = movedAt.edit();
    for (Notice notice : page.notices()) {
      if (notice.index() <= known) {
        continue;
      }
      notices.add(notice);
      // A job's new sign-in must be newer than a lock on its key that was released.
      List<Mark> onKeys =
          notice.marks().stream().filter(it -> it.subject().kind() == Subject.Kind.KEY).toList();
      more = more.with(notice.marks(), notice.index()).withOwnersOf(onKeys, notice.index());
      notice.moved().forEach(device -> moved.put(device, notice.index()));
      notice.marks().stream()
          .collect(groupingBy(mark -> mark.subject().owner()))
          .forEach(
              (owner, own) -> {
                boolean isADevice = owner.kind() == Subject.Kind.DEVICE;
                var table = isADevice ? byDevice : byPrincipal;
                String name = isADevice ? owner.device() : owner.principal();
                table.put(name, new About(Notice.of(notice.index(), own), table.get(name)));
              });
    }
    var joined =
        new Page.Ahead(isEmpty() ? known : all.after(), page.reach(), page.chain(), notices);
    return new Outlook(joined, more, byPrincipal.done(), byDevice.done(), moved.done());
  }

  /** A mark on a device also reaches the records that have taken its boxes. */
  private static Stream<String> namesOf(Line line, View view) {
    return view.estate().lineages().namesBehind(line.device()).stream();
  }

  private static void addAll(@Nullable About newest, List<Notice> found) {
    for (About about = newest; about != null; about = about.earlier()) {
      found.add(about.notice());
    }
  }

  private Estate withRules(View view) {
    List<Notice> coming =
        after(view.index()).notices().stream().filter(Notice::changesRights).toList();
    if (coming.isEmpty()) {
      return view.estate();
    }
    var editor = new EstateEditor(view.estate());
    for (Notice notice : coming) {
      notice.rules().forEach(editor::apply);
      for (Notice.Groups it : notice.regrouped()) {
        Device device = view.estate().devices().get(it.device());
        if (device != null) {
          editor.apply(new Edit.PutDevice(device.withGroups(it.groups())));
        }
      }
    }
    return editor.done();
  }
}
