package latchkey.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Random;
import latchkey.model.Device;
import latchkey.model.Edit;
import latchkey.model.Enrolment;
import latchkey.model.Grant;
import latchkey.model.JobKey;
import latchkey.model.Keyring;
import latchkey.model.Mark;
import latchkey.model.Passwords;
import latchkey.model.Platform;
import latchkey.model.Prefix;
import latchkey.model.Principal;
import latchkey.model.Role;
import latchkey.model.Subject;

/** One record of each kind. Stored samples hold these values, so they never change. */
public final class Sample {
  public static final Keyring KEYRING = Keyring.parse("v1:" + "5a".repeat(32));
  public static final String DEVICE_SECRET = "the secret of core-1";
  public static final JobKey KEY = JobKey.generate("backup", new Random(1));

  public static final Device DEVICE =
      new Device(
          "core-1",
          Prefix.parse("192.0.2.0/30"),
          Platform.NXOS,
          "west",
          List.of("core"),
          List.of(KEYRING.seal(Keyring.Purpose.DEVICE_SECRET, DEVICE_SECRET.getBytes(UTF_8))),
          true,
          3799);

  public static final Enrolment ENROLMENT = Enrolment.of(Passwords.DECOY, new byte[20], KEYRING);

  public static final List<Edit> EDITS =
      List.of(
          new Edit.PutPrincipal(
              new Principal("alice", Principal.Kind.ENGINEER, List.of("noc"), false)),
          new Edit.PutEnrolment("alice", ENROLMENT),
          new Edit.PutPrincipal(new Principal("backup", Principal.Kind.JOB, List.of("noc"), false)),
          new Edit.PutKeys("backup", List.of(KEY.stored())),
          new Edit.PutDevice(DEVICE),
          new Edit.PutRole(
              new Role(
                  "viewer",
                  7,
                  List.of(new Role.Rule(false, "show run.*"), new Role.Rule(true, "show .*")))),
          new Edit.PutGrant(new Grant("noc-views", List.of("noc"), List.of("*"), "viewer")));

  public static final Subject REVOKED_SIGN_IN = new Subject(Subject.Kind.SIGN_IN, "alice", "", 13);
  public static final Subject LOCKED_JOB = Subject.principal("backup");
  public static final Mark REVOCATION = Mark.revoke(REVOKED_SIGN_IN);
  public static final Mark LOCK = new Mark(Mark.Kind.LOCK, LOCKED_JOB, 0);

  private Sample() {}
}
