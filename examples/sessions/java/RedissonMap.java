import org.redisson.Redisson;
import org.redisson.api.RMap;
import org.redisson.client.RedisException;
import org.redisson.client.codec.StringCodec;
import org.redisson.config.Config;

/** Prints what becomes of Redisson's fastPut, get and put. The last is a script. */
public class RedissonMap {
    public static void main(String[] args) {
        var config = new Config();
        config.useSingleServer().setAddress("redis://" + args[0]);
        RMap<String, String> cart = Redisson.create(config).getMap("cart", StringCodec.INSTANCE);
        System.out.println(cart.fastPut("mug", "2") + " " + cart.get("mug"));
        try {
            System.out.println("put gave " + cart.put("mug", "3"));
        } catch (RedisException error) {
            System.out.println(error.getMessage().lines().findFirst().orElse(""));
        }
        System.exit(0);
    }
}
