//! `cartwheel token`.

use std::path::PathBuf;

use cartwheel_api::{Role, add_token};

#[derive(clap::Args)]
pub struct Args {
    /// What its holder may do
    #[arg(long)]
    role: Role,

    /// Limit a read or write token to the carts and objects whose keys begin with this. May be repeated
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,

    /// Whom it is for, kept beside it in the file
    #[arg(long, default_value = "", hide_default_value = true)]
    note: String,

    /// The file that nodes are given as --tokens-file. To take a token away, delete its line
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    println!(
        "{}",
        add_token(&args.file, args.role, &args.prefixes, &args.note)?
    );
    Ok(())
}
