// Edits carts with go-redis. Usage: cart HOST:PORT
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"sort"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
)

// repeat sends a command until its outcome is known, so that it outlasts a node that stops. Twice must do no harm.
func repeat(ctx context.Context, store *redis.ClusterClient, send func(context.Context) error) error {
	// Well within the two minutes that an idempotency key is remembered.
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		err := send(ctx)
		var reply redis.Error
		isFinal := errors.As(err, &reply)
		for _, passing := range []string{"UNCONFIRMED", "UNAVAILABLE", "CLUSTERDOWN"} {
			isFinal = isFinal && !redis.HasErrorPrefix(err, passing)
		}
		if err == nil || isFinal || ctx.Err() != nil {
			return err
		}
		// Some versions of go-redis would go on trying a dead node for up to a minute.
		store.ReloadState(ctx)
		time.Sleep(200 * time.Millisecond)
	}
}

// add adds once, however often it is sent. It returns the line's quantity, or 0 if no owner could say.
func add(ctx context.Context, store *redis.ClusterClient, cart, item string, quantity any) (total int64, err error) {
	key := uuid.NewString()
	err = repeat(ctx, store, func(ctx context.Context) error {
		command := redis.NewIntCmd(ctx, "CART.ADD", cart, item, quantity, "ID", key)
		// So that it goes to the cart's owner.
		command.SetFirstKeyPos(1)
		_ = store.Process(ctx, command)
		total, err = command.Result()
		return err
	})
	if errors.Is(err, redis.Nil) {
		return 0, nil
	}
	return total, err
}

func main() {
	ctx := context.Background()
	options := redis.ClusterOptions{Addrs: os.Args[1:], Password: os.Getenv("CARTWHEEL_TOKEN")}
	var store *redis.ClusterClient
	// By itself it would go on trying a machine that has lost power, until other traffic brings a new map.
	options.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, network, address)
		if err != nil {
			store.ReloadState(ctx)
		}
		return connection, err
	}
	store = redis.NewClusterClient(&options)
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		words := strings.Fields(input.Text())
		cart, err := words[1], fmt.Errorf("not an order: %s", words[0])
		switch words[0] {
		case "add":
			_, err = add(ctx, store, cart, words[2], words[3])
		case "set":
			err = repeat(ctx, store, func(ctx context.Context) error { return store.HSet(ctx, cart, words[2], words[3]).Err() })
		case "remove":
			err = repeat(ctx, store, func(ctx context.Context) error { return store.HDel(ctx, cart, words[2]).Err() })
		case "clear":
			err = repeat(ctx, store, func(ctx context.Context) error { return store.Del(ctx, cart).Err() })
		}
		if err != nil {
			log.Fatal(err)
		}
		var items map[string]string
		err = repeat(ctx, store, func(ctx context.Context) error {
			items, err = store.HGetAll(ctx, cart).Result()
			return err
		})
		if err != nil {
			log.Fatal(err)
		}
		var lines []string
		for item, quantity := range items {
			lines = append(lines, item+"="+quantity)
		}
		sort.Strings(lines)
		fmt.Println(strings.Join(lines, " "))
	}
}
