import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.concurrent.SynchronousQueue;
import mobile.Config;
import mobile.Mobile;
import mobile.Player;

/** Drives the binding as an application would. It reads commands from standard input, and prints events and requests for tokens. */
public class Play {
  public static void main(String[] arguments) throws Exception {
    Config config = new Config(arguments[0]);
    config.addRegion("local", arguments[1]);
    SynchronousQueue<String> tokens = new SynchronousQueue<>();
    Player player = Mobile.start(config, () -> {
      System.out.println("token");
      return tokens.take();
    }, event -> System.out.println(event.getKind() + " " + event.getSequence() + " " + event.getDetail()));
    System.out.println(player.getURL(0, "", ""));
    BufferedReader commands = new BufferedReader(new InputStreamReader(System.in));
    for (String command; (command = commands.readLine()) != null; ) {
      switch (command) {
        case "background" -> player.setForeground(false);
        case "foreground" -> player.setForeground(true);
        case "network" -> player.notifyNetworkChange();
        default -> tokens.put(command);
      }
    }
    player.stop();
    System.exit(0);
  }
}
