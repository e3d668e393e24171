import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.RedisTemplate;
import org.springframework.data.redis.serializer.RedisSerializer;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.session.data.redis.RedisSessionRepository;

/** Spring Session's default repository, set up as {@code @EnableRedisHttpSession} does. */
public class SpringSession {
    static final Map<String, String> cookies = new HashMap<>();

    public static void main(String[] args) throws Exception {
        String[] address = args[0].split(":");
        var connections = new LettuceConnectionFactory(address[0], Integer.parseInt(address[1]));
        connections.start();
        var redis = new RedisTemplate<String, Object>();
        redis.setKeySerializer(RedisSerializer.string());
        redis.setHashKeySerializer(RedisSerializer.string());
        redis.setConnectionFactory(connections);
        redis.afterPropertiesSet();
        var sessions = new RedisSessionRepository(redis);

        var orders = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = orders.readLine()) != null; ) {
            try {
                System.out.println(obey(sessions, line.split(" ")));
            } catch (RuntimeException error) {
                System.out.println("error: " + error);
            }
        }
        System.exit(0);
    }

    static <S extends Session> String obey(SessionRepository<S> sessions, String[] words) {
        S session = sessions.findById(cookies.getOrDefault(words[1], "none"));
        String cart = session == null ? "" : session.getAttribute("cart");
        if (words[0].equals("save")) {
            session = session == null ? sessions.createSession() : session;
            cart = (cart + " " + words[2]).strip();
            session.setAttribute("cart", cart);
            session.setMaxInactiveInterval(Duration.ofSeconds(Long.parseLong(words[3])));
            sessions.save(session);
            cookies.put(words[1], session.getId());
        } else if (words[0].equals("end") && session != null) {
            sessions.deleteById(session.getId());
            cart = "";
        }
        return cart;
    }
}
