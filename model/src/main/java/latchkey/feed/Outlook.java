package latchkey.feed;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Line;
import latchkey.model.tables.Table;
import org.jspecify.annotations.Nullable;

/**
 * What a mirror knows, by their {@link Notice}s and {@link Outline}s, of the deltas that it has yet
 * to get. Immutable, and safe to share between threads.
 */
public final class Outlook {
  public static final Outlook NONE = new Outlook();

  /** The notices about one principal or device, the newest first. */
  private record About(Notice notice, @Nullable About earlier) {}

  private final Page.Ahead all;
  private final Marks marks;
  private final Table<String, About> principals;
  private final Table<String, About> devices;
  private final Table<String, Long> movedAt;
  private final Table<Prefix, Long> takenAt;
  private final Set<Integer> takenLengths = new HashSet<>();
  private final Overlays overlays;

  /** Null unless some of it is from outlines. */
  private final @Nullable Doubts doubts;

  /** The part that is from notices, and the outlines that lie over it. */
  private final Outlook noticed;

  private final List<Page.Outlined> outlines;

  private Outlook() {
    all = new Page.Ahead(0, 0, Chain.UNKNOWN, List.of());
    marks = Marks.NONE;
    principals = Table.empty();
    devices = Table.empty();
    movedAt = Table.empty();
    takenAt = Table.empty();
    overlays = new Overlays();
    doubts = null;
    noticed = this;
    outlines = List.of();
  }

  /** Adds what the page says beyond the index up to which the mirror knows the history. */
  Outlook with(Page.Ahead page, long known) {
    return new Outlook(this, page, known, null, List.of());
  }

  /** The same for an outline, which no notice may follow. */
  Outlook with(Page.Outlined page, long known) {
    Outline outline = page.outline();
    return new Outlook(
        this,
        new Page.Ahead(page.after(), page.reach(), Chain.UNKNOWN, outline.notices()),
        known,
        requireNonNullElse(doubts, Doubts.NONE).with(outline.doubts(), page.reach()),
        Stream.concat(outlines.stream(), Stream.of(page)).toList());
  }

  private Outlook(
      Outlook old,
      Page.Ahead page,
      long known,
      @Nullable Doubts doubts,
      List<Page.Outlined> outlines) {
    this.doubts = doubts;
    this.outlines = outlines;
    noticed = outlines.isEmpty() ? this : old.noticed;
    var notices = new ArrayList<>(old.all.notices());
    Marks more = old.marks;
    var byPrincipal = old.principals.edit();
    var byDevice = old.devices.edit();
    var moved = old.movedAt.edit();
    var taken = old.takenAt.edit();
    takenLengths.addAll(old.takenLengths);
    for (Notice notice : page.notices()) {
      if (notice.index() <= known) {
        continue;
      }
      notices.add(notice);
      more = more.with(notice.marks(), notice.index()).withOwnersOf(notice.marks(), notice.index());
      notice.moved().forEach(device -> moved.put(device, notice.index()));
      for (Prefix address : notice.taken()) {
        taken.put(address, notice.index());
        takenLengths.add(address.length());
      }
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
    all =
        new Page.Ahead(
            old.isEmpty() ? known : old.all.after(), page.reach(), page.chain(), notices);
    marks = more;
    principals = byPrincipal.done();
    devices = byDevice.done();
    movedAt = moved.done();
    takenAt = taken.done();
    overlays =
        old.isEmpty() || old.isOutlined() != (doubts != null) ? new Overlays() : old.overlays;
  }

  public boolean isEmpty() {
    return reach() == 0;
  }

  /** Whether it may lack some of what the deltas give, and of what they change besides. */
  boolean isOutlined() {
    return doubts != null;
  }

  /** Whether nothing may be granted to the principal until more is known. */
  boolean doubts(String principal, View view) {
    return doubts != null && doubts.hitPrincipal(principal, view.index());
  }

  /** Whether nothing may be granted to the principal on the device until more is known. */
  public boolean doubts(String principal, String device, View view) {
    return doubts(principal, view)
        || (doubts != null
            && doubts.areAnyOnDevices()
            && doubts.hitDevice(device, estateOver(view), view.index()));
  }

  /** The principals that changes after this index have put in doubt. */
  public Stream<String> principalsInDoubt(long index) {
    return namesInDoubt(Doubt.Kind.PRINCIPAL, index);
  }

  /**
   * The principals that such changes have enrolled anew or brought under a veto, where an outline
   * may not say how.
   */
  public Stream<String> withRecordsInDoubt(long index) {
    return Stream.concat(
        namesInDoubt(Doubt.Kind.ENROLMENT, index), namesInDoubt(Doubt.Kind.VETOED, index));
  }

  /**
   * The groups that such changes have taken devices out of, where an outline does not say which.
   */
  public Stream<String> groupsInDoubt(long index) {
    return namesInDoubt(Doubt.Kind.GROUP, index).distinct();
  }

  public Stream<String> regionsInDoubt(long index) {
    return namesInDoubt(Doubt.Kind.REGION, index).distinct();
  }

  private Stream<String> namesInDoubt(Doubt.Kind kind, long index) {
    return outlinesAfter(index)
        .flatMap(it -> it.outline().doubts().stream())
        .filter(it -> it.kind() == kind)
        .map(Doubt::name);
  }

  /**
   * The devices that changes after this index have put in doubt, by name or as the view has them.
   */
  public Stream<String> devicesInDoubt(long index, View view) {
    Doubts all = doubts;
    if (all == null || !all.areAnyOnDevices()) {
      return Stream.empty();
    }
    Estate estate = estateOver(view);
    return Stream.concat(
        estate.devices().values().map(Device::name).filter(it -> all.hitDevice(it, estate, index)),
        namesInDoubt(Doubt.Kind.DEVICE, index).filter(it -> estate.devices().get(it) == null));
  }

  /** Only those that came ahead. A credential is dead if these or the view's say so. */
  public Marks marks() {
    return marks;
  }

  /** Whether the view's word on this line may be out of date. */
  public boolean concerns(Line line, View view) {
    return concerns(line, view, 0);
  }

  /** The same for a word that allowed for the marks up to this index. */
  public boolean concerns(Line line, View view, long allowedFor) {
    return !isEmpty()
        && (isAfter(principals.get(line.user()), allowedFor)
            || namesOf(line, view).anyMatch(it -> isAfter(devices.get(it), allowedFor))
            || moves(line, 0)
            || doubts(line.user(), line.device(), view));
  }

  /** Whether a later delta moves the device. Which logins that ends, only the delta can show. */
  public boolean moves(String device, long afterIndex) {
    return !isEmpty() && requireNonNullElse(movedAt.get(device), 0L) > afterIndex;
  }

  /** Whether a later delta moves the device, or may give one of its boxes to another record. */
  boolean movesAnyBoxOf(Device device, long afterIndex) {
    return moves(device.name(), afterIndex)
        || (!takenLengths.isEmpty() && !device.prefix().isHost());
  }

  /** The same as {@link #moves(String, long)} for a line's device, or for its box in a network. */
  public boolean moves(Line line, long afterIndex) {
    if (moves(line.device(), afterIndex)) {
      return true;
    }
    if (takenLengths.isEmpty() || line.box().isEmpty()) {
      return false;
    }
    Prefix box = Prefix.parse(line.box());
    return takenLengths.stream()
        .anyMatch(it -> requireNonNullElse(takenAt.get(box.shortenedTo(it)), 0L) > afterIndex);
  }

  /** Whether a mark revokes anything of the principal's, and so retires its plain name. */
  boolean revokesAnythingOf(String principal) {
    for (About about = principals.get(principal); about != null; about = about.earlier()) {
      if (about.notice().marks().stream().anyMatch(mark -> mark.kind().revokes())) {
        return true;
      }
    }
    return false;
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
  Estate estateOver(View view) {
    return isEmpty() ? view.estate() : overlays.estate(view, this);
  }

  /** For judging the view's logins, and nothing else. */
  View marksOver(View view) {
    return isEmpty() ? view : overlays.marked(view, this);
  }

  /** For a follower that knows the history up to this index. */
  public Page.Ahead after(long index) {
    List<Notice> later = all.notices().stream().filter(it -> it.index() > index).toList();
    return new Page.Ahead(Math.max(index, all.after()), reach(), chain(), later);
  }

  /**
   * What gives a mirror at this index all of it. An outline stays one, so that it keeps its doubts,
   * and gives way to notices that come from elsewhere.
   */
  public List<Page> pagesAfter(long index) {
    Stream<Page> notices =
        noticed.reach() > index ? Stream.of(noticed.after(index)) : Stream.empty();
    return Stream.concat(notices, outlinesAfter(index)).toList();
  }

  private Stream<Page.Outlined> outlinesAfter(long index) {
    return outlines.stream().filter(it -> it.reach() > index);
  }

  /** The index of the last delta that it tells of, or 0. */
  public long reach() {
    return all.reach();
  }

  long chain() {
    return all.chain();
  }

  /** A mark on a device also reaches the records that have taken its boxes. */
  private static Stream<String> namesOf(Line line, View view) {
    return view.estate().lineages().namesBehind(line.device()).stream();
  }

  private static boolean isAfter(@Nullable About newest, long index) {
    return newest != null && newest.notice().index() > index;
  }

  private static void addAll(@Nullable About newest, List<Notice> found) {
    for (About about = newest; about != null; about = about.earlier()) {
      found.add(about.notice());
    }
  }
}
