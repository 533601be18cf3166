package latchkey.cli.ldap;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import latchkey.api.SyncRequest;
import latchkey.config.LdapSyncFile;

/** Reads the enabled people who are in any of the listed groups, nested ones included. */
public final class LdapPeople {
  /** The people in order of id, and a warning for each entry that is odd. */
  public record Found(List<SyncRequest.Person> people, List<String> warnings) {}

  private static final int MOST_READS = 4;

  /** Active Directory follows nested groups by this rule, and pages the result. */
  private static final String IN_CHAIN = "1.2.840.113556.1.4.1941";

  private static final String[] MEMBERS = {"member", "uniqueMember", "memberUid"};

  private final LdapSyncFile file;
  private final LdapSession session;
  private final Map<DN, Entry> people = new HashMap<>();
  private final Map<String, List<DN>> byUid = new HashMap<>();
  private final Set<String> warnings = new TreeSet<>();

  private LdapPeople(LdapSyncFile file, LdapSession session) {
    this.file = file;
    this.session = session;
  }

  /**
   * All of them, or an exception. A search is no snapshot, and misses a person who is moved
   * meanwhile, so it reads until two results agree.
   */
  public static Found read(LdapSyncFile file) throws IOException {
    try (var session = new LdapSession(file)) {
      Found last = new LdapPeople(file, session).readOnce();
      for (int reads = 1; reads < MOST_READS; reads++) {
        Found next = new LdapPeople(file, session).readOnce();
        if (next.equals(last)) {
          return next;
        }
        last = next;
      }
      throw new LDAPException(
          ResultCode.BUSY, "it changed during each of " + MOST_READS + " reads");
    } catch (LDAPException e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new IOException(
          "cannot read all of %s (%s): %s. Nothing was changed."
              .formatted(file.url(), e.getResultCode().getName(), cause.getMessage()),
          e);
    }
  }

  private Found readOnce() throws LDAPException {
    var entries = new ArrayList<Entry>();
    session.search(
        file.base(),
        // A value has no bare parenthesis (RFC 4515), so this white space is between two parts.
        Filter.create(file.filter().strip().replaceAll("\\s+(?=\\()|(?<=\\))\\s+", "")),
        entries::add,
        Stream.concat(Stream.of("uid"), Stream.of(PersonEntry.attributesFor(file)))
            .distinct()
            .toArray(String[]::new));
    for (Entry entry : entries) {
      people.put(entry.getParsedDN(), entry);
      for (String uid : valuesOf(entry, "uid")) {
        byUid.computeIfAbsent(uid, _ -> new ArrayList<>()).add(entry.getParsedDN());
      }
    }
    var groups = new HashMap<DN, Set<String>>();
    for (Map.Entry<String, List<String>> group : file.groups().entrySet()) {
      for (String dn : group.getValue()) {
        membersOf(new DN(dn))
            .forEach(it -> groups.computeIfAbsent(it, _ -> new TreeSet<>()).add(group.getKey()));
      }
    }
    List<SyncRequest.Person> found = enabledAmong(groups);
    return new Found(found, List.copyOf(warnings));
  }

  /** An odd entry must not keep the leavers in. If all are odd, the fault is not theirs. */
  private List<SyncRequest.Person> enabledAmong(Map<DN, Set<String>> groups) throws LDAPException {
    groups.keySet().retainAll(people.keySet());
    var found = new ArrayList<SyncRequest.Person>();
    var firstWithId = new HashMap<String, DN>();
    int odd = 0;
    Instant now = Instant.now();
    for (Map.Entry<DN, Set<String>> member : new TreeMap<>(groups).entrySet()) {
      DN dn = member.getKey();
      var entry = new PersonEntry(requireNonNull(people.get(dn)), file);
      try {
        if (entry.isEnabled(now)) {
          SyncRequest.Person person = entry.in(List.copyOf(member.getValue()));
          found.add(person);
          DN other = firstWithId.putIfAbsent(person.id(), dn);
          if (other != null) {
            warnings.add("%s and %s have the same %s.".formatted(other, dn, file.idAttribute()));
          }
          if (person.name() == null) {
            warnings.add("%s has no single %s.".formatted(dn, file.nameAttribute()));
          }
        }
      } catch (LDAPException e) {
        if (++odd == groups.size()) {
          throw e;
        }
        warnings.add(e.getMessage() + ", so it counts as not enabled.");
      }
    }
    found.sort(Comparator.comparing(SyncRequest.Person::id));
    return found;
  }

  /** It may hold entries that are no people. */
  private Set<DN> membersOf(DN group) throws LDAPException {
    if (session.read(group.toString(), SearchRequest.NO_ATTRIBUTES) == null) {
      throw new LDAPException(
          ResultCode.NO_SUCH_OBJECT, "there is no group " + group + " that bind_dn may read");
    }
    var members = new HashSet<DN>();
    if (file.isActiveDirectory()) {
      var entries = new ArrayList<Entry>();
      session.search(
          file.base(),
          Filter.createExtensibleMatchFilter("memberOf", IN_CHAIN, false, group.toString()),
          entries::add,
          SearchRequest.NO_ATTRIBUTES);
      for (Entry entry : entries) {
        members.add(entry.getParsedDN());
      }
      return members;
    }
    var unread = new ArrayDeque<>(List.of(group));
    while (!unread.isEmpty()) {
      for (DN member : listedBy(unread.remove(), group)) {
        if (members.add(member) && !people.containsKey(member)) {
          unread.add(member);
        }
      }
    }
    return members;
  }

  /** A placeholder such as {@code cn=nobody} is in no tree, and gets only a default referral. */
  private List<DN> listedBy(DN member, DN group) throws LDAPException {
    Entry entry;
    try {
      entry = session.read(member.toString(), MEMBERS);
    } catch (LDAPException e) {
      if (e.getResultCode().equals(ResultCode.REFERRAL) && session.isOutsideItsTrees(member)) {
        warnings.add("%s, a member of %s, is outside this directory.".formatted(member, group));
        return List.of();
      }
      throw new LDAPException(
          e.getResultCode(), "%s, a member of %s: %s".formatted(member, group, e.getMessage()));
    }
    if (entry == null) {
      return List.of();
    }
    // The directory knows which spellings are one name (RFC 4518), and answers with the entry's
    // own.
    DN own = entry.getParsedDN();
    return !member.equals(group) && people.containsKey(own) ? List.of(own) : directMembersOf(entry);
  }

  private List<DN> directMembersOf(Entry entry) throws LDAPException {
    var members = new ArrayList<DN>();
    if (entry.getAttributes().stream().anyMatch(Attribute::hasOptions)) {
      throw new LDAPException(
          ResultCode.SIZE_LIMIT_EXCEEDED,
          "it gives only some members of " + entry.getDN() + ". Is its kind active_directory?");
    }
    for (String dn : valuesOf(entry, "member")) {
      members.add(new DN(dn));
    }
    // RFC 4517 §3.3.21 lets a bit string follow the name.
    for (String dn : valuesOf(entry, "uniqueMember")) {
      members.add(new DN(dn.replaceFirst("#'[01]*'B$", "")));
    }
    valuesOf(entry, "memberUid").forEach(uid -> members.addAll(byUid.getOrDefault(uid, List.of())));
    return members;
  }

  private static List<String> valuesOf(Entry entry, String attribute) {
    return List.of(requireNonNullElse(entry.getAttributeValues(attribute), new String[0]));
  }
}
