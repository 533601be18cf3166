package latchkey.server.api;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import latchkey.api.ExplainReply;
import latchkey.feed.Knowledge;
import latchkey.feed.View;
import latchkey.model.commands.ArgumentLists;
import latchkey.model.estate.Device;
import latchkey.model.estate.Principal;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.LineKind;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Policy;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;
import latchkey.server.device.junos.JunosPatterns;

/** Traces a ruling, by the code that rules on real commands, back to its rule and grants. */
record Explanation(Knowledge known, Principal principal, Device device, Occasion occasion) {
  /** With no arguments, a command's own quotes say where they end. */
  ExplainReply of(String command, List<String> arguments) {
    Policy policy = known.view().estate().policy();
    Rights rights = policy.rights(principal, device, occasion);
    List<String> notes = notes();
    if (rights == null) {
      return new ExplainReply(false, null, List.of(), null, null, null, notes, null);
    }
    String spelt =
        arguments.isEmpty() ? ArgumentLists.spellTyped(command) : ArgumentLists.spell(arguments);
    Rights.Ruling ruling =
        rights.explain(rights.profile().grammar().sendsArgumentLists() ? spelt : command);
    Role role = requireNonNull(policy.roles().get(ruling.role()));
    if (ruling.rule() != 0 && role.rules().get(ruling.rule() - 1).isVeto()) {
      notes.addFirst("The rule is a deny_always, which no other role's permit overrides.");
    } else if (!ruling.permit() && rights.roles().size() > 1) {
      List<String> others = rights.roles().stream().skip(1).map(Role::name).toList();
      notes.addFirst("The user's other roles deny it too: " + String.join(", ", others) + ".");
    }
    List<String> grants =
        policy.grants().values().stream()
            .filter(grant -> grant.role().equals(ruling.role()) && grant.covers(principal, device))
            .filter(grant -> policy.isInForce(grant, principal, device, occasion))
            .map(Grant::name)
            .toList();
    Rights.flaws(role)
        .forEach(
            flaw ->
                notes.add(
                    flaw
                        + " Until it is replaced, it matches every command if it denies, and none if it permits."));
    boolean permit = ruling.permit();
    if (rights.profile().junosPatterns()) {
      permit = permit && JunosPatterns.of(rights).lets(command);
      if (ruling.permit() && !permit) {
        notes.addFirst(
            "The rule permits it, but Junos will deny it: the patterns that it gets at login cannot say all that the roles do.");
      }
    }
    List<Role.Rule> rules = role.rules();
    boolean matched = ruling.rule() != 0;
    return new ExplainReply(
        permit,
        ruling.role(),
        grants,
        matched ? ruling.rule() : null,
        matched ? rules.get(ruling.rule() - 1).pattern() : null,
        ruling.part().isEmpty() ? null : ruling.part(),
        notes,
        permit == ruling.permit() ? null : true);
  }

  private List<String> notes() {
    var notes = new ArrayList<String>();
    View view = known.view();
    Marks marks = known.enforcedMarks();
    LocalLocks local = known.localLocks();
    Policy policy = view.estate().policy();
    for (Grant grant : policy.writtenGrants().values()) {
      if (!grant.covers(principal, device)) {
        continue;
      }
      Role role = requireNonNull(policy.roles().get(grant.role()));
      if (role.onlyDenies() && !role.hasVetoes()) {
        notes.add(
            "The role %s only denies, so it gives nothing and takes nothing from other roles."
                .formatted(grant.role()));
      } else if (grant.onRequest().isPresent()) {
        notes.add(
            "The grant %s gives the role %s on request.".formatted(grant.name(), grant.role()));
      } else if (!grant.conditions().holdOn(occasion)) {
        notes.add("The grant %s is for another time or address.".formatted(grant.name()));
      } else if (occasion.remoteAddress() == null
          && !grant.conditions().fromAddresses().isEmpty()) {
        notes.add("The grant %s holds only from some addresses.".formatted(grant.name()));
      }
    }
    if (marks.lockOn(Subject.principal(principal.name())) != 0) {
      notes.add("The user is locked, and can run nothing until an unlock.");
    }
    if (marks.lockOn(Subject.device(device.name())) != 0) {
      notes.add("The device is locked, and nobody can run anything there until an unlock.");
    }
    if (local.against(principal.name(), device.name()) != null) {
      notes.add(
          "The %s is under a local lock, and this region's servers deny every command until an unlock."
              .formatted(local.holds(principal.name()) ? "user" : "device"));
    }
    if (device.platform().lineKind() == LineKind.UNASKED) {
      notes.add(
          view.estate().platforms().of(device).junosPatterns()
              ? "This device never asks about a command. It applies the patterns sent at login, and the class of the role's template user."
              : "This device never asks about a command, so no rule binds there. It applies its own profile, which the reply at login names.");
    }
    if (device.platform().checksAreAdvice()) {
      notes.add(
          "On %s this is advice, which a user can get around. Only the device's own permissions bind."
              .formatted(view.estate().platforms().of(device).title()));
    }
    return notes;
  }
}
