package latchkey.server;

import java.util.concurrent.Executor;
import latchkey.model.Passwords;

/** Where a server hashes passwords, and with what. */
public record Hashing(Executor pool, Passwords.Engine engine) {}
