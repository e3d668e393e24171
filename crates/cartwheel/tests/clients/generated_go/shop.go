// Shops with a client that `run` has generated. Usage: shop URL
package main

import (
	"context"
	"log"
	"os"

	generated "shop/generated"
)

func main() {
	ctx, settings := context.Background(), generated.NewConfiguration()
	settings.Servers = generated.ServerConfigurations{{URL: os.Args[1]}}
	carts := generated.NewAPIClient(settings).CartsAPI
	add := generated.AddAsChange(generated.NewAdd("mug", "add", 2))
	write := generated.NewCartWrite([]generated.Change{add})
	if _, _, err := carts.WriteCart(ctx, "ada").CartWrite(*write).Execute(); err != nil {
		log.Fatal(err)
	}
	if cart, _, err := carts.ReadCart(ctx, "ada").Execute(); err != nil || cart.Items["mug"] != 2 {
		log.Fatal(cart, err)
	}
}
