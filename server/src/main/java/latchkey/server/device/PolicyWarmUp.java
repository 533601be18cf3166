package latchkey.server.device;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import latchkey.linux.Priority;
import latchkey.model.policy.Policy;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;
import latchkey.server.device.junos.JunosPatterns;

/**
 * Works out what a policy's first requests would need, with CPU that nothing else wants. For 400
 * roles that takes a second or two, which a rush of logins would otherwise spend while commands wait.
 */
final class PolicyWarmUp {
  /** About 100 MB. Further roles are compiled when they are first used. */
  private static final long MOST_STEPS = 1_500_000;

  private Map<String, Role> done = Map.of();

  private PolicyWarmUp() {}

  /** Follows the policy for as long as the process runs. */
  static void start(Supplier<Policy> policy) {
    var warmUp = new PolicyWarmUp();
    Priority.lowered(Thread.ofPlatform().daemon().name("policy").factory())
        .newThread(
            () -> {
              while (true) {
                warmUp.prepare(policy.get());
                LockSupport.parkNanos(SECONDS.toNanos(1));
              }
            })
        .start();
  }

  private void prepare(Policy policy) {
    policy.periodOf(0); // It indexes the grants.
    Map<String, Role> roles = policy.roles();
    if (roles.equals(done)) {
      return;
    }
    long steps = 0;
    for (Role role : roles.values()) {
      steps += Rights.steps(role);
      if (steps <= MOST_STEPS && !role.equals(done.get(role.name()))) {
        Rights.flaws(role);
        JunosPatterns.of(List.of(role, role)); // As the highest role, and as one beside it.
      }
    }
    done = roles;
  }
}
