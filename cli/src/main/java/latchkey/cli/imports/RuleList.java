package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import latchkey.api.RoleSpec;
import latchkey.model.Refused;
import latchkey.model.commands.CommandPattern;
import latchkey.model.policy.Role;

/** The rules of one verbatim role. Whatever does not fit makes it permit less. */
final class RuleList {
  enum Effect {
    PERMIT,
    DENY,
    DENY_ALWAYS
  }

  private static final Regex ANY_ARGUMENTS =
      Regex.repeat(Regex.sequence(Regex.literal(" "), Regex.ANY_TEXT), 0, 1);

  private final Translation out;
  private final String flags;
  private final List<RoleSpec.Rule> vetoes = new ArrayList<>();
  private final List<RoleSpec.Rule> rules = new ArrayList<>();

  /** {@code flags} go before each pattern. */
  RuleList(Translation out, String flags) {
    this.out = out;
    this.flags = flags;
  }

  /**
   * Either supplier may throw {@link UntranslatableException}.
   *
   * @param rest what may follow the command's name, with its leading space
   */
  void add(Place place, Effect effect, Supplier<Regex> name, Supplier<Regex> rest) {
    try {
      Regex pattern = Regex.sequence(name.get(), rest.get());
      if (!pattern.equals(Regex.NEVER)) {
        add(effect, textOf(pattern));
      }
    } catch (UntranslatableException e) {
      if (effect == Effect.PERMIT) {
        out.gap(place, "This permit is left out, since " + e.getMessage() + ".");
      } else {
        out.gap(place, "This deny covers all of its command, since " + e.getMessage() + ".");
        addForAnyArguments(effect, name);
      }
    }
  }

  static Regex anyArguments() {
    return ANY_ARGUMENTS;
  }

  private void addForAnyArguments(Effect effect, Supplier<Regex> name) {
    try {
      add(effect, textOf(Regex.sequence(name.get(), ANY_ARGUMENTS)));
    } catch (UntranslatableException _) {
      add(effect, ".*");
    }
  }

  private String textOf(Regex pattern) {
    String text = flags + Re2Text.of(pattern);
    if (text.length() > Role.MAX_PATTERN_LENGTH) {
      throw new UntranslatableException("it is too long");
    }
    try {
      CommandPattern.of(text);
    } catch (Refused _) {
      throw new UntranslatableException("it repeats too much");
    }
    return text;
  }

  private void add(Effect effect, String pattern) {
    switch (effect) {
      case PERMIT -> rules.add(RoleSpec.Rule.permitting(pattern));
      case DENY -> rules.add(RoleSpec.Rule.denying(pattern));
      case DENY_ALWAYS -> vetoes.add(RoleSpec.Rule.denyingAlways(pattern));
    }
  }

  /** Denies after the last permit do nothing, and a role of them alone would give no login. */
  List<RoleSpec.Rule> done(Place role, boolean permitsTheRest) {
    if (vetoes.size() >= Role.MAX_RULES) {
      throw role.fault("A role cannot hold so many rules that always deny.");
    }
    var all = new ArrayList<>(vetoes);
    all.addAll(rules.stream().distinct().toList());
    if (permitsTheRest) {
      all.add(RoleSpec.Rule.permitting(".*"));
    }
    if (dropLastDenies(all).size() > Role.MAX_RULES) {
      out.gap(role, "Only the first %d rules fit in a role.".formatted(Role.MAX_RULES));
      all.subList(Role.MAX_RULES, all.size()).clear();
    }
    return dropLastDenies(all);
  }

  private static List<RoleSpec.Rule> dropLastDenies(List<RoleSpec.Rule> all) {
    while (!all.isEmpty() && all.getLast().deny() != null) {
      all.removeLast();
    }
    return all;
  }
}
