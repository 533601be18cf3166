package latchkey.consensus.disk;

import java.io.DataInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import latchkey.consensus.floor.Standing;
import latchkey.linux.DurableFile;

/** The file that says whose data directory this is, and holds that member's term and vote. */
record StandingFile(Path directory, String cluster, String member) {
  private static final FileFormat FORMAT = new FileFormat("LKST", 1);

  Path file() {
    return directory.resolve("standing");
  }

  Standing read() throws IOException {
    DataInput in = FORMAT.readContent(file());
    String foundCluster = in.readUTF();
    String foundMember = in.readUTF();
    if (!foundCluster.equals(cluster) || !foundMember.equals(member)) {
      throw new IOException(
          "%s belongs to %s of cluster %s, not to %s of cluster %s"
              .formatted(directory, foundMember, foundCluster, member, cluster));
    }
    long term = in.readLong();
    String vote = in.readUTF();
    return new Standing(
        term, vote.isEmpty() ? null : vote, FileFormat.readPosition(in), in.readBoolean());
  }

  void write(Standing standing) throws IOException {
    Path draft = directory.resolve("standing.draft");
    FORMAT.writeDraft(
        draft,
        out -> {
          out.writeUTF(cluster);
          out.writeUTF(member);
          out.writeLong(standing.term());
          out.writeUTF(Objects.requireNonNullElse(standing.vote(), ""));
          FileFormat.writePosition(out, standing.reach());
          out.writeBoolean(standing.whole());
        });
    DurableFile.rename(draft, file());
  }
}
