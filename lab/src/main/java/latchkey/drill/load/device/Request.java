package latchkey.drill.load.device;

/** Something for a device to ask. Sending it again sends the same bytes, protocol id included. */
interface Request {
  /**
   * Sends it, and ends the flight when the outcome is known.
   *
   * @param alone whether to use a connection of its own even on a single-connect device
   */
  void send(int server, boolean alone, Flight flight);
}
