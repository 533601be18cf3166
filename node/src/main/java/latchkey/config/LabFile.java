package latchkey.config;

import java.nio.file.Path;
import java.util.List;
import latchkey.model.credentials.Totp;
import org.jspecify.annotations.Nullable;

/**
 * {@code lab.json}: where a cluster listens, and the secrets of the fleet that was put in it.
 *
 * @param ca the path of the PEM that signs the API certificates
 * @param adminKey a job key that may write marks
 */
public record LabFile(
    String ca,
    String adminKey,
    List<Region> regions,
    List<Engineer> engineers,
    List<Job> jobs,
    List<Device> devices) {

  /** The stores are in order of shard, then member. The first three are the witness. */
  public record Region(String name, Member directory, List<Member> stores, List<Server> servers) {}

  public record Member(String id, String dataDir) {}

  /** The API is a URL. The device ports are {@code host:port}; RADIUS has one for everything. */
  public record Server(
      String id, String api, String tacacs, String radius, String snapshotDir, String auditDir) {}

  public record Engineer(String name, String password, String totpSecret, String role) {
    /** What the engineer's authenticator app shows now. */
    public String code() {
      return Totp.code(Totp.parseSecret(totpSecret), Totp.stepAt(System.currentTimeMillis()));
    }
  }

  public record Job(String name, String key, String role) {}

  /** {@code noFallback} is false if absent. */
  public record Device(
      String name,
      String address,
      String platform,
      String region,
      String secret,
      @Nullable Boolean noFallback) {}

  /** Where a lab's folder has this file. */
  public static Path in(Path labDir) {
    return labDir.resolve("lab.json");
  }

  public static LabFile read(Path file) {
    return JsonFiles.read(file, LabFile.class);
  }

  public Device firstDevice(String region, String platform) {
    return devices.stream()
        .filter(it -> it.region().equals(region) && it.platform().equals(platform))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException(region + " has no " + platform + " device"));
  }

  public Region region(String name) {
    return regions.stream()
        .filter(region -> region.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the lab has no region " + name));
  }

  /** Every server, region by region. */
  public List<Server> servers() {
    return regions.stream().flatMap(region -> region.servers().stream()).toList();
  }
}
