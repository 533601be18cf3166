package latchkey.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/growths}: give a region as many shards as are listed.
 *
 * @param shards all of the region's, old and new, each with its three members
 */
public record GrowthRequest(String region, List<List<Member>> shards) {
  /**
   * Where a store member is dialled.
   *
   * @param via for some regions, what their processes dial instead
   */
  public record Member(Address address, @Nullable Map<String, Address> via) {}

  public record Address(String host, int port) {}
}
