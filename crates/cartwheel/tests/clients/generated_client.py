"""generated_client.py URL FOLDER: generates a client in the folder from a node's OpenAPI document, and shops with it."""
import compileall
import json
import subprocess
import sys
from pathlib import Path
from urllib.request import urlopen


def generate(url, folder):
    document = json.load(urlopen(f"{url}/openapi.json"))
    # These take plain text, which this generator lacks. Only `cartwheel backup` sends them.
    del document["paths"]["/v1/admin/backups/{name}/coverage"]["put"], document["paths"]["/v1/admin/cuts"]["post"]
    (folder / "openapi.json").write_text(json.dumps(document))
    subprocess.run(["openapi-python-client", "generate", "--path", "openapi.json",
                    "--meta", "none", "--output-path", "generated", "--fail-on-warning"], cwd=folder, check=True)
    assert compileall.compile_dir(folder / "generated", quiet=1)
    sys.path.insert(0, str(folder))


def shop(url):
    from generated import Client, models
    from generated.api.carts import merge_carts, read_carts, read_lines, take_cart, write_cart

    client = Client(url, raise_on_unexpected_status=True)
    add = models.Add.from_dict({"op": "add", "item": "mug", "quantity": 2, "details": {"cents": 899}})
    assert write_cart.sync("guest", client=client, body=models.CartWrite(changes=[add], expires_in=1000)).expires_at
    assert merge_carts.sync("ada", "guest", client=client, body=models.MergeTerms(items=["mug"])).token
    carts = read_carts.sync(client=client, body=models.BatchRead(carts=["ada", "guest"])).carts
    assert [cart.items.to_dict() for cart in carts] == [{"mug": 2}, {}]
    assert read_lines.sync("ada", client=client).lines[0].details["cents"] == 899
    assert take_cart.sync("ada", client=client, body=models.Take(), idempotency_key="order").items["mug"] == 2
    assert not merge_carts.sync("ada", "guest", client=client).degraded
    assert take_cart.sync("ada", client=client, idempotency_key="order").items["mug"] == 2


generate(sys.argv[1], Path(sys.argv[2]))
shop(sys.argv[1])
