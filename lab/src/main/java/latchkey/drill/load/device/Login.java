package latchkey.drill.load.device;

/**
 * Who logs in to which device, from where and with what.
 *
 * @param privilege the level that the user's role should get
 * @param terminal a number that no other open session of the device has
 */
record Login(
    Device device, String user, int privilege, String remoteAddress, int terminal, String token) {
  @Override
  public String toString() {
    return user + " on " + device.name;
  }
}
